package io.quorate.kernel.input;

/** A task that is never cancelled, and on whose machine nothing goes wrong. */
class LoneTask implements ReadingTask {
    @Override
    public void reportProgress() {}

    @Override
    public RuntimeException onMachine(Throwable thrown) {
        return new IllegalStateException(thrown);
    }

    @Override
    public void refuseAfterTrouble() {}

    @Override
    public RuntimeException insistOn(RuntimeException broken) {
        return broken;
    }
}
