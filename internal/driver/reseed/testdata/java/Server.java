import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.util.*;
import java.util.concurrent.*;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import javax.crypto.KeyGenerator;
import javax.net.ssl.SSLContext;

/** Answers with one line of "name value" for each generator. */
public class Server {
    static volatile boolean hasRequest;

    static long readClientRandom() throws Exception {
        var engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        var hello = ByteBuffer.allocate(1 << 16);
        engine.wrap(ByteBuffer.allocate(0), hello);
        return hello.getLong(20);
    }

    static List<Integer> shuffleNumbers() {
        var numbers = new ArrayList<>(IntStream.range(0, 24).boxed().toList());
        Collections.shuffle(numbers);
        return numbers;
    }

    /** Leaves bytes in NativePRNG's buffer, with the timestamp of a host whose clock is ahead. */
    static void postdateNativeBuffer() throws Exception {
        var instance = Class.forName("sun.security.provider.NativePRNG").getDeclaredField("INSTANCE");
        var buffered = instance.getType().getDeclaredField("buffered");
        var lastRead = instance.getType().getDeclaredField("lastRead");
        List.of(instance, buffered, lastRead).forEach(field -> field.setAccessible(true));
        while (buffered.getInt(instance.get(null)) < 16) {
            UUID.randomUUID();
        }
        lastRead.setLong(instance.get(null), System.currentTimeMillis() + TimeUnit.HOURS.toMillis(1));
    }

    public static void main(String[] arguments) throws Exception {
        var generators = new LinkedHashMap<String, Callable<Object>>();
        generators.put("Math.random", Math::random);
        generators.put("StrictMath.random", StrictMath::random);
        generators.put("ThreadLocalRandom", () -> ThreadLocalRandom.current().nextLong());
        generators.put("newThread", () -> CompletableFuture
                .supplyAsync(() -> ThreadLocalRandom.current().nextLong(), task -> new Thread(task).start()).get());
        generators.put("newRandom", () -> new Random().nextLong());
        generators.put("SplittableRandom", () -> new SplittableRandom().nextLong());
        generators.put("RandomGenerator", () -> RandomGenerator.getDefault().nextLong());
        generators.put("shuffle", Server::shuffleNumbers);
        generators.put("UUID", UUID::randomUUID);
        generators.put("tls", Server::readClientRandom);
        generators.put("strong", SecureRandom.getInstanceStrong()::nextLong);
        generators.put("newDefault", () -> new SecureRandom().nextLong());
        generators.put("AES", () -> Arrays.toString(KeyGenerator.getInstance("AES").generateKey().getEncoded()));
        generators.put("EC", () -> Arrays.toString(KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate().getEncoded()));
        for (String algorithm : List.of("NativePRNG", "NativePRNGBlocking", "DRBG", "SHA1PRNG")) {
            generators.put(algorithm, SecureRandom.getInstance(algorithm)::nextLong);
            generators.put("seed" + algorithm, () -> Arrays.toString(SecureRandom.getInstance(algorithm).generateSeed(16)));
            generators.put("new" + algorithm, () -> SecureRandom.getInstance(algorithm).nextLong());
        }
        var executor = Executors.newSingleThreadExecutor();
        Callable<String> formatValues = () -> {
            var text = new StringBuilder();
            for (var generator : generators.entrySet()) {
                text.append(generator.getKey() + " " + generator.getValue().call() + "\n");
            }
            return text.toString();
        };
        if (System.getenv("SKIP_BOOT_VALUES") == null) {
            // The collection leaves stale copies of the generators in the heap.
            executor.submit(formatValues).get();
            System.gc();
            executor.submit(formatValues).get();
            postdateNativeBuffer();
        }

        var server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            hasRequest = true;
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(executor.submit(formatValues).get().getBytes());
            } catch (InterruptedException | ExecutionException failure) {
                failure.printStackTrace();
            }
        });
        server.start();
        // With this argument the JVM is never idle before the first request, and is compacting its heap 80% of the time.
        while (List.of(arguments).contains("collect") && !hasRequest) {
            long start = System.nanoTime();
            System.gc();
            long end = start + (System.nanoTime() - start) * 5 / 4;
            while (System.nanoTime() < end) {
                Thread.onSpinWait();
            }
        }
    }
}
