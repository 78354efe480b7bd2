/** What a job's code is shown of a machine, and what it is kept from. Start reading at {@link io.quorate.sandbox.ChildSandbox}. */
package io.quorate.sandbox;
