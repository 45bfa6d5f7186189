import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.security.SecureRandomSpi;
import java.util.Random;
import java.util.Timer;
import java.util.TimerTask;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Creates the state that the argument names, and answers with a random value. */
public class Server {
    static class CounterProvider extends SecureRandomSpi {
        long counter = new SecureRandom().nextLong();

        protected void engineSetSeed(byte[] seed) {}

        protected void engineNextBytes(byte[] output) { ByteBuffer.wrap(output).putLong(counter++); }

        protected byte[] engineGenerateSeed(int size) { return ByteBuffer.allocate(size).putLong(counter++).array(); }
    }

    static Supplier<Object> createCounter(byte[] seed) {
        return new AtomicLong(ByteBuffer.wrap(seed).getLong())::incrementAndGet;
    }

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
            case "local":
                var requests = new LinkedBlockingQueue<CompletableFuture<Long>>();
                Executors.newSingleThreadExecutor().submit(() -> {
                    var local = new Random();
                    while (true) requests.take().complete(local.nextLong());
                });
                return () -> {
                    var result = new CompletableFuture<Long>();
                    requests.add(result);
                    return result.join();
                };
            case "default":
                return RandomGenerator.getDefault()::nextLong;
            case "provider":
                var provider = new CounterProvider();
                return () -> ByteBuffer.wrap(provider.engineGenerateSeed(8)).getLong();
            case "prefix":
                return UUID.randomUUID()::toString;
            case "drbg":
                return new AtomicLong(SecureRandom.getInstance("DRBG").nextLong())::incrementAndGet;
            case "generateSeed":
                return createCounter(new SecureRandom().generateSeed(8));
            case "getSeed":
                return createCounter(SecureRandom.getSeed(8));
            case "DRBG", "SHA1PRNG", "NativePRNGBlocking":
                return createCounter(SecureRandom.getInstance(variant).generateSeed(8));
            case "secure":
                return new SecureRandom()::nextLong;
            case "timer":
                new Timer().scheduleAtFixedRate(new TimerTask() { public void run() {} }, 60_000, 60_000);
                return Math::random;
            case "mathPrefix":
                return Double.valueOf(Math.random())::toString;
            case "randomPrefix":
                return new AtomicLong(new Random().nextLong())::incrementAndGet;
            case "splittablePrefix":
                return new AtomicLong(new java.util.SplittableRandom().nextLong())::incrementAndGet;
            case "threadLocalPrefix":
                return new AtomicLong(java.util.concurrent.ThreadLocalRandom.current().nextLong())::incrementAndGet;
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
