import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.Executors;

/** Serves pages of a catalog that it computes once, during boot. */
public class Server {
    private static final int PAGE_SIZE = 1000;
    private static final int PAGE_COUNT = 100;
    private static final Instant BOOT_ID = Instant.now();
    private static final String[] DIGESTS = new String[PAGE_SIZE * PAGE_COUNT];

    public static void main(String[] arguments) throws Exception {
        var sha256 = MessageDigest.getInstance("SHA-256");
        for (int id = 0; id < DIGESTS.length; id++) {
            DIGESTS[id] = HexFormat.of().formatHex(sha256.digest(Integer.toString(id).getBytes()));
        }
        System.out.println("booted " + BOOT_ID);

        var server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/items", Server::listItems);
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
    }

    private static void listItems(HttpExchange exchange) throws IOException {
        try (exchange) {
            String query = Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "page=0");
            int page = query.matches("page=\\d{1,9}") ? Integer.parseInt(query.substring("page=".length())) : -1;
            if (page < 0 || page >= PAGE_COUNT) {
                exchange.sendResponseHeaders(404, -1);
                return;
            }
            byte[] body = formatPage(page).getBytes();
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static String formatPage(int page) {
        var items = new StringJoiner(",");
        for (int id = page * PAGE_SIZE; id < (page + 1) * PAGE_SIZE; id++) {
            items.add("{\"id\":" + id + ",\"digest\":\"" + DIGESTS[id] + "\"}");
        }
        long gcCount = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
        return """
                {"boot_id":"%s","request_id":"%s","gc_count":%d,"items":[%s]}
                """.formatted(BOOT_ID, UUID.randomUUID(), gcCount, items);
    }
}
