// A service worker, so that the page loads without a signal. The lists themselves are in the outbox's store.

declare const self: ServiceWorkerGlobalScope;

const FILES = ["/", "/main.js", "/style.css", "/basket.svg"];
const cache = caches.open("basketline");

self.addEventListener("install", (event) => event.waitUntil(cache.then((files) => files.addAll(FILES))));
self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && FILES.includes(pathname)) event.respondWith(freshOrStored(pathname));
});

async function freshOrStored(path: string): Promise<Response> {
  const files = await cache;
  // Without a signal this fails, and the last copy stays.
  await files.add(path).catch(() => {});
  return (await files.match(path)) ?? Response.error();
}

export {};
