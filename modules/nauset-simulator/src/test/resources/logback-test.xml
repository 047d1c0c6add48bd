<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Fault tests provoke warnings and errors on purpose; set NAUSET_LOG_LEVEL to see them. -->
  <logger name="org.nauset" level="${NAUSET_LOG_LEVEL:-OFF}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
