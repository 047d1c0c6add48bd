package org.nauset.gateway.internal.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresUrlTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "//HOST?user=nauset&password=s3cret",
                "//HOST/a/b?user=nauset&password=s3cret",
                "//nauset:s3cret@HOST/postgres",
                "//nauset:s3cret@127.0.0.1/postgres",
                "//127.0.0.1:99999/postgres?password=s3cret",
                "//HOST/postgres&password=s3cret?user=nauset",
                "//HOST/postgres?user=nauset;password=s3cret",
                "//HOST/postgres?user=nauset&Password=s3cret",
                "//HOST/postgres?user=nauset&password=s3cret%zz",
                "//HOST/missing?password=s3cret&sslpassword=s3cret&user=nauset"
            })
    void neitherAnErrorNorTheDriversLogHasThePassword(String location) {
        String url = "jdbc:postgresql:" + location.replace("HOST", "127.0.0.1:" + PostgresServer.INSTANCE.getPort());
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
        handler.setLevel(Level.ALL);
        Logger logger = Logger.getLogger("org.postgresql.Driver");
        logger.setLevel(Level.ALL);
        logger.addHandler(handler);
        try {
            assertThatThrownBy(() -> new PostgresUrl(url).connectToPrimary().close())
                    .hasMessageNotContaining("s3cret")
                    .hasNoCause();
        } finally {
            logger.removeHandler(handler);
            logger.setLevel(null);
            handler.close();
        }
        assertThat(log.toString(StandardCharsets.UTF_8)).doesNotContain("s3cret");
    }

    /** The test server has no TLS. The name 127.1 reaches it, but is not among the recognized loopback names. */
    @ParameterizedTest
    @ValueSource(strings = {"127.1:PORT/postgres?user=nauset", "127.0.0.1:PORT/postgres?user=nauset&host=127.1"})
    void otherHostThanLoopbackNeedsACertificateUnlessTheUrlHasAnSslMode(String location) throws SQLException {
        String url = "jdbc:postgresql://" + location.replace("PORT", String.valueOf(PostgresServer.INSTANCE.getPort()));

        assertThatThrownBy(() -> new PostgresUrl(url).connectToPrimary().close())
                .hasMessageContaining("does not support SSL");
        new PostgresUrl(url + "&sslmode=disable").connectToPrimary().close();
    }
}
