<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%date{HH:mm:ss.SSS} %logger{0}: %message%n</pattern></encoder>
  </appender>
  <!-- The differential tests count failed attempts, and only this log has their causes. -->
  <logger name="org.nunatak.query.distributed" level="INFO"/>
  <root level="OFF"><appender-ref ref="console"/></root>
</configuration>
