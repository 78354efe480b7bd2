<?xml version="1.0"?>
<!-- Defaults for a driver. -->
<configuration>
  <property><name>fs.defaultFS</name><value>quorate:///</value></property>
  <property><name>fs.quorate.impl</name><value>io.quorate.hadoop.driver.DriverDefaultFileSystem</value></property>
  <property><name>fs.AbstractFileSystem.quorate.impl</name><value>io.quorate.hadoop.driver.DriverDefaultFileSystem$ForContext</value></property>
  <property><name>fs.file.impl</name><value>io.quorate.hadoop.driver.DriverFileSystem</value></property>
  <property><name>fs.AbstractFileSystem.file.impl</name><value>io.quorate.hadoop.driver.DriverFileSystem$ForContext</value></property>
</configuration>
