/** Linux's system calls, for Java. Paths are strings with one character for each byte, so that no locale can change them. */
package io.quorate.sandbox.linux;
