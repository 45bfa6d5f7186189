import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Answers whether an entry has passed its timeout of one hour. The argument "replay" adds a fixed-rate task. */
public class Server {
    static volatile String entry = "valid";

    public static void main(String[] arguments) throws Exception {
        var scheduler = Executors.newSingleThreadScheduledExecutor();
        var worker = Executors.newSingleThreadExecutor();
        scheduler.schedule(() -> worker.execute(() -> entry = "expired"), 1, TimeUnit.HOURS);
        scheduler.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.SECONDS);
        if (arguments.length > 0) {
            scheduler.scheduleAtFixedRate(() -> {}, 1, 1, TimeUnit.SECONDS);
        }
        var server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            byte[] body = entry.getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
