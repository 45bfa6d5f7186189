import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Answers with values from one virtual thread's ThreadLocalRandom. Needs Java 21. */
public class Server {
    static final LinkedBlockingQueue<CompletableFuture<Long>> requests = new LinkedBlockingQueue<>();

    static byte[] drawValue() {
        var result = new CompletableFuture<Long>();
        requests.add(result);
        return result.join().toString().getBytes();
    }

    public static void main(String[] arguments) throws Exception {
        // Reflection lets Java 17 check this file.
        var executor = (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        executor.submit(() -> {
            Random generator = ThreadLocalRandom.current();
            while (true) requests.take().complete(generator.nextLong());
        });
        drawValue();
        var server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(drawValue());
            exchange.close();
        });
        server.start();
    }
}
