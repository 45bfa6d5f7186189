import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;

/** An HTTP server with HEAP_MB of live heap. */
public final class Server {
    public static void main(String[] arguments) throws IOException {
        String bootId = Instant.now().toString();
        long[][] heap = new long[128 * Integer.parseInt(System.getenv().getOrDefault("HEAP_MB", "0"))][1024];
        for (int index = 0; index < heap.length; index++) {
            Arrays.fill(heap[index], index);
        }
        System.out.println("boot " + bootId);

        HttpServer server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            byte[] body = ("{\"boot_id\": \"" + bootId + "\", \"block_count\": " + heap.length + "}").getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
