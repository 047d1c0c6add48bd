package org.nauset.gateway.internal.store;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PSQLState;

/** A JDBC URL without its passwords, which go to the driver separately, because the driver logs URLs. Immutable. */
public final class PostgresUrl {
    private static final String HOST = "(?:[\\w.-]*|\\[[\\w:.%]+\\])(?::[0-9]{1,5})?";
    /** The groups are the hosts, the database and the parameters. It excludes USER:PASSWORD@HOST. */
    private static final Pattern URL_FORMAT =
            Pattern.compile("jdbc:postgresql:(?://(" + HOST + "(?:," + HOST + ")*)/)?([^/?]*)(?:\\?(.*))?");

    private static final Pattern PASSWORD_PARAMETER = Pattern.compile("(?:^|&)((?:ssl)?password)=([^&]*)");
    /** After a wrong separator, the server would quote it as part of a database or user name. */
    private static final Pattern MISPLACED_PASSWORD = Pattern.compile("(?i)(password|pwd)\\s*[=:]");

    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|\\[::1\\]");

    /** The classes of connection errors, insufficient resources and operator interventions, such as a shutdown. */
    private static final Pattern UNAVAILABLE_STATES = Pattern.compile("08|53|57");

    /** The driver would look up the whole list of hosts in the password file, as if it were one host. */
    private final Map<String, String> urlsByHost = new LinkedHashMap<>();

    private final Properties properties = new Properties();

    /** @throws IllegalArgumentException with no part of url in its message */
    public PostgresUrl(String url) {
        Matcher parts = URL_FORMAT.matcher(url);
        checkSyntax(parts.matches());
        Matcher passwords = PASSWORD_PARAMETER.matcher(Objects.requireNonNullElse(parts.group(3), ""));
        while (passwords.find()) {
            properties.setProperty(passwords.group(1), decodePassword(passwords.group(2)));
        }
        String path = parts.group(2) + "?" + passwords.replaceAll("");
        checkSyntax(!MISPLACED_PASSWORD.matcher(path).find());
        for (String host : Objects.requireNonNullElse(parts.group(1), "").split(",", -1)) {
            String hostUrl = "jdbc:postgresql:" + (host.isEmpty() ? "" : "//" + host + "/") + path;
            checkSyntax(new Driver().acceptsURL(hostUrl));
            urlsByHost.put(host, addSslMode(hostUrl));
        }
        properties.setProperty("ApplicationName", "nauset-gateway");
        properties.setProperty("targetServerType", "primary");
        // The driver would otherwise skip a promoted replica for 10 s.
        properties.setProperty("hostRecheckSeconds", "0");
        properties.setProperty("connectTimeout", "5");
        properties.setProperty("socketTimeout", "15");
        // The details of an error would quote payloads.
        properties.setProperty("logServerErrorDetail", "false");
    }

    /** Whether the server may accept a later attempt without a change of the configuration. */
    static boolean isUnavailable(SQLException exception) {
        String state = String.valueOf(exception.getSQLState());
        return exception instanceof SQLTransientException
                || (UNAVAILABLE_STATES.matcher(state).lookingAt()
                        && !state.equals(PSQLState.CONNECTION_REJECTED.getState()));
    }

    Connection connectToPrimary() throws SQLException {
        List<String> messages = new ArrayList<>();
        boolean isUnavailable = false;
        for (Map.Entry<String, String> entry : urlsByHost.entrySet()) {
            try {
                return Objects.requireNonNull(new Driver().connect(entry.getValue(), properties));
            } catch (SQLException exception) {
                messages.add("host=" + entry.getKey() + ": " + exception.getMessage());
                isUnavailable |= isUnavailable(exception);
            }
        }
        String message = String.join("; ", messages);
        throw isUnavailable ? new SQLTransientConnectionException(message) : new SQLException(message);
    }

    /** The gateway signs the pending rows that it reads. By default, the driver would accept any server, also without TLS. */
    private static String addSslMode(String hostUrl) {
        Properties parameters = Objects.requireNonNull(Driver.parseURL(hostUrl, null));
        boolean isLoopback = LOOPBACK_HOST
                .matcher(PGProperty.PG_HOST.getOrDefault(parameters))
                .matches();
        return isLoopback || PGProperty.SSL_MODE.isPresent(parameters) ? hostUrl : hostUrl + "&sslmode=verify-full";
    }

    @SuppressWarnings("UnusedException") // Its message quotes the password.
    private static String decodePassword(String encoded) {
        try {
            return URLDecoder.decode(encoded, StandardCharsets.UTF_8);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("the journal URL has a password with an invalid percent-encoding");
        }
    }

    private static void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw new IllegalArgumentException(
                    "the journal URL is invalid; expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
        }
    }
}
