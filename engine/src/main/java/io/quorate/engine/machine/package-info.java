/** What runs on a machine: the kernel's tasks, under watch, and the steps of a survey. Nothing here knows Spark. */
package io.quorate.engine.machine;
