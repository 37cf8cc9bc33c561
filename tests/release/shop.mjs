import { Client } from "trellis-client";
import "trellis-client/tls";

const groceries = new Client([process.argv[2]]).session("typescript");
await groceries.add("milk", 2);
const [ann, eve] = [await groceries.claim("milk", "ann"), await groceries.claim("milk", "eve")];
console.log(ann.outcome.verdict, eve.outcome.verdict, eve.outcome.holder);
