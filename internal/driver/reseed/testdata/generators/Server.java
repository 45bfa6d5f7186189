import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Random;
import java.util.Timer;
import java.util.TimerTask;
import java.util.UUID;
import java.util.function.Supplier;

/** Creates the state that the argument names, and answers with a random value. */
public class Server {
    static Supplier<Object> createGenerator(String variant) {
        switch (variant) {
            case "seeded":
                return new Random(42)::nextInt;
            case "prefix":
                return UUID.randomUUID()::toString;
            case "secure":
                return new SecureRandom()::nextLong;
            case "timer":
                new Timer().scheduleAtFixedRate(new TimerTask() { public void run() {} }, 60_000, 60_000);
                return Math::random;
            default:
                new Random(); // leaves garbage
                return Math::random;
        }
    }

    public static void main(String[] arguments) throws Exception {
        var generator = createGenerator(arguments[0]);
        var server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            byte[] body = generator.get().toString().getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
