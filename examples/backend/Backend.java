// A backend that holds no session, on Trellis's HTTP API. docs/backends.md explains it.
//
//     java Backend.java PORT NODE...
//
//     GET  /LIST
//     POST /LIST/add, /LIST/remove or /LIST/claim, with the item's name as the body

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

public class Backend {
    static final Pattern PATH = Pattern.compile("/(\\w[\\w.-]*)(?:/(add|remove|claim))?");
    /** No name comes before the token in an answer. */
    static final Pattern TOKEN = Pattern.compile("\"token\":\"([^\"]*)\"");
    /** After these, another node or a later try may succeed. */
    static final Set<Integer> PASSING = Set.of(429, 503, 504, 507);
    static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    /** Nearest first. */
    static List<String> nodes;

    public static void main(String[] args) throws IOException {
        nodes = List.of(args).subList(1, args.length);
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0])), 0);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", Backend::serve);
        server.start();
    }

    static void serve(HttpExchange call) throws IOException {
        var path = PATH.matcher(call.getRequestURI().getPath());
        if (!path.matches() || !call.getRequestMethod().equals(path.group(2) == null ? "GET" : "POST")) {
            reply(call, 404, "{}");
            return;
        }
        String list = "/v1/lists/" + path.group(1), verb = path.group(2);
        String token = header(call, "Session-Token"), id = header(call, "Idempotency-Key");
        if (verb == null) {
            forward(call, list + "?token=" + URLEncoder.encode(token, StandardCharsets.UTF_8), null);
        } else if (id.isEmpty() || verb.equals("remove") && token.isEmpty()) {
            // Without a token, the removal would succeed and take nothing.
            reply(call, 428, "{\"error\": {\"message\": \"send an Idempotency-Key, and read the list before you remove\"}}");
        } else {
            var item = new String(call.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            // A real backend takes the shopper from its sign-in.
            var last = verb.equals("claim") ? "\"shopper\": " + quoted(header(call, "Shopper")) : "\"only_seen\": true";
            var body = String.format("{\"id\": %s, \"token\": %s, \"item\": %s, %s}", quoted(id), quoted(token), quoted(item), last);
            forward(call, list + "/" + verb, body);
        }
    }

    /** Every try has the same bytes, so all of them together count once. */
    static void forward(HttpExchange call, String path, String body) throws IOException {
        for (var node : nodes) {
            var request = HttpRequest.newBuilder(URI.create("http://" + node + path)).timeout(Duration.ofSeconds(6));
            if (body != null) request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
            HttpResponse<String> answer;
            try {
                answer = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
            } catch (IOException | InterruptedException unanswered) {
                continue;
            }
            if (PASSING.contains(answer.statusCode())) continue;
            var token = TOKEN.matcher(answer.body());
            if (answer.statusCode() == 200 && token.find()) call.getResponseHeaders().set("Session-Token", token.group(1));
            reply(call, answer.statusCode(), answer.body());
            return;
        }
        reply(call, 504, "{\"error\": {\"message\": \"it may have taken effect; send it again with the same key and token\"}}");
    }

    static String header(HttpExchange call, String name) {
        var value = call.getRequestHeaders().getFirst(name);
        return value == null ? "" : value;
    }

    static String quoted(String text) {
        var json = new StringBuilder("\"");
        text.chars().forEach(unit -> json.append(String.format("\\u%04x", unit)));
        return json + "\"";
    }

    static void reply(HttpExchange call, int status, String json) throws IOException {
        var bytes = json.getBytes(StandardCharsets.UTF_8);
        call.getResponseHeaders().set("Content-Type", "application/json");
        call.sendResponseHeaders(status, bytes.length);
        call.getResponseBody().write(bytes);
        call.close();
    }
}
