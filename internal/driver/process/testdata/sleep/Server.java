import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Answers whether an entry has passed its timeout of one hour. The argument "replay" adds a
 * fixed-rate task, and "safepoints" makes the expiry wait for slow safepoints.
 */
public class Server {
    static volatile String entry = "valid";

    /** A thread dump needs a safepoint, which a thread cannot reach while it copies an array. */
    static void runSlowSafepoints(Executor worker) {
        byte[] buffer = new byte[16 << 20];
        for (int index = 0; index < 8; index++) {
            worker.execute(Thread::getAllStackTraces);
            System.arraycopy(buffer, 0, buffer, 1, buffer.length - 1);
        }
    }

    public static void main(String[] arguments) throws Exception {
        var scheduler = Executors.newSingleThreadScheduledExecutor();
        var worker = Executors.newSingleThreadExecutor();
        scheduler.schedule(() -> worker.execute(() -> entry = "expired"), 1, TimeUnit.HOURS);
        scheduler.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.SECONDS);
        if (List.of(arguments).contains("safepoints")) {
            scheduler.schedule(() -> runSlowSafepoints(worker), 59, TimeUnit.MINUTES);
        }
        if (List.of(arguments).contains("replay")) {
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
