<?xml version="1.0"?>
<!-- Defaults for a driver. -->
<configuration>
  <property><name>fs.quorate.impl</name><value>io.quorate.hadoop.driver.DatasetFileSystem</value></property>
</configuration>
