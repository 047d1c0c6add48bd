import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Prints each value of a topic's partition 0 as a line, for ever. Arguments: the broker's address, the topic and the isolation level. */
public final class TopicPrinter {
    private TopicPrinter() {}

    public static void main(String[] arguments) throws IOException {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers", arguments[0],
                "isolation.level", arguments[2],
                "auto.offset.reset", "earliest",
                "allow.auto.create.topics", false,
                "enable.metrics.push", false);
        try (KafkaConsumer<byte[], byte[]> consumer =
                        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
                OutputStream output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16)) {
            consumer.assign(List.of(new TopicPartition(arguments[1], 0)));
            while (true) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                    output.write(record.value());
                    output.write('\n');
                }
                output.flush();
            }
        }
    }
}
