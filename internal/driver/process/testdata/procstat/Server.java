import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;

/** Checks a ProcessHandle during its boot and at each request. The argument selects the check. */
public class Server {
    /** The JVM loads this class only for a variant that uses it. */
    private static final class InfoCheck implements BooleanSupplier {
        @Override
        public boolean getAsBoolean() {
            return ProcessHandle.current().info().startInstant().isPresent();
        }
    }

    public static void main(String[] arguments) throws Exception {
        ProcessHandle self = ProcessHandle.current();
        BooleanSupplier check = switch (arguments[0]) {
            case "child" -> new ProcessBuilder("cat").start().toHandle()::isAlive;
            case "info", "request-info" -> new InfoCheck();
            case "lazy-info" -> () -> new InfoCheck().getAsBoolean();
            case "alive" -> () -> self.isAlive() && self.equals(ProcessHandle.of(self.pid()).get());
            default -> () -> self.pid() == 2;
        };
        if (!arguments[0].endsWith("-info")) {
            check.getAsBoolean();
        }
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
