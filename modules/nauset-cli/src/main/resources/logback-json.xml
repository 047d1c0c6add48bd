<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- In place of logback.xml, for NAUSET_LOG_FORMAT=json. -->
  <appender name="STDERR" class="org.nauset.cli.logging.JsonLog"/>
  <logger name="org.nauset" level="${NAUSET_LOG_LEVEL:-${nauset.log.default:-INFO}}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
