<?xml version="1.0"?>
<!-- Defaults for a task. Its file systems judge the URI that they are made for, so Hadoop's cache must not answer in their place. -->
<configuration>
  <property><name>fs.defaultFS</name><value>quorate:///</value></property>
  <property><name>fs.quorate.impl.disable.cache</name><value>true</value></property>
  <property><name>fs.file.impl</name><value>io.quorate.hadoop.task.TaskLocalFileSystem</value></property>
  <property><name>fs.file.impl.disable.cache</name><value>true</value></property>
  <property><name>fs.AbstractFileSystem.file.impl</name><value>io.quorate.hadoop.task.TaskLocalFileSystem$ForContext</value></property>
  <property><name>fs.AbstractFileSystem.quorate.impl</name><value>io.quorate.hadoop.task.TaskFileSystem$ForContext</value></property>
  <property><name>fs.quorate.impl</name><value>io.quorate.hadoop.task.TaskFileSystem</value></property>
  <!-- Parquet would count the milliseconds that it reads, and sites vote on counters. -->
  <property><name>parquet.benchmark.time.read</name><value>false</value></property>
  <!-- Parquet would read a page that does not match its checksum, and so would every site. -->
  <property><name>parquet.page.verify-checksum.enabled</name><value>true</value></property>
  <!-- A cluster may reach these, so a task that tries one fails. -->
  <property><name>fs.hdfs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.webhdfs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.swebhdfs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.viewfs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.har.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.ftp.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.sftp.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.http.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.https.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.s3.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.s3a.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.s3n.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.gs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.abfs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.abfss.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.wasb.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.wasbs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.adl.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.oss.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.cosn.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.obs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.o3fs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.ofs.impl</name><value>${fs.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.hdfs.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.webhdfs.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.swebhdfs.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.viewfs.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.s3a.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.gs.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.abfs.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
  <property><name>fs.AbstractFileSystem.abfss.impl</name><value>${fs.AbstractFileSystem.quorate.impl}</value></property>
</configuration>
