<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Standard output carries only results. Control characters are replaced, so that peers cannot forge log lines. -->
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%replace(%msg %kvp{NONE}){'\p{Cntrl}', ' '}){' $', ''}%n</pattern>
    </encoder>
  </appender>
  <logger name="org.nauset" level="${NAUSET_LOG_LEVEL:-${nauset.log.default:-INFO}}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
