import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Random;
import java.util.Timer;
import java.util.TimerTask;
import java.util.function.Supplier;

/** Creates the state that the argument names, and answers with a random value. */
public class Server {
    static Supplier<Object> createGenerator(String variant) throws Exception {
        switch (variant) {
            case "unseeded":
                return new Random()::nextLong;
            case "seeded":
                return new Random(42)::nextInt;
            case "sha1":
                var generator = SecureRandom.getInstance("SHA1PRNG");
                generator.setSeed(42);
                return generator::nextInt;
            case "timer":
                new Timer().scheduleAtFixedRate(new TimerTask() { public void run() {} }, 60_000, 60_000);
                return Math::random;
            default:
                new Random().nextInt(1 + (int) Math.random()); // leaves garbage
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
