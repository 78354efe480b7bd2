<?xml version="1.0"?>
<!-- Defaults inside a task. A cached file system would serve the next task, and would leave a shutdown hook behind. -->
<configuration>
  <property><name>fs.quorate.impl</name><value>io.quorate.hadoop.task.SplitFileSystem</value></property>
  <property><name>fs.quorate.impl.disable.cache</name><value>true</value></property>
  <property><name>fs.file.impl</name><value>io.quorate.hadoop.task.TaskFileSystem</value></property>
  <property><name>fs.file.impl.disable.cache</name><value>true</value></property>
</configuration>
