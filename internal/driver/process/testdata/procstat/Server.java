import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;

/** Checks a ProcessHandle during its boot and at each request. The argument selects the check. */
public class Server {
    public static void main(String[] arguments) throws Exception {
        BooleanSupplier check = arguments[0].equals("child") ? new ProcessBuilder("cat").start().toHandle()::isAlive
            : arguments[0].equals("info") ? () -> ProcessHandle.current().info().startInstant().isPresent()
            : () -> ProcessHandle.current().pid() == 2;
        check.getAsBoolean();
        HttpServer server = HttpServer.create(new InetSocketAddress(8080), 0);
        server.createContext("/", exchange -> {
            byte[] body = (check.getAsBoolean() ? "ok" : "stale handle").getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
