"""Takes each step in the arguments, and prints the last one's rate, or 1 if that step failed.

A step is an address as in services.py, or "own": to talk to a server of its own, after one try too early.
"""
import socket, sys


def own():
    server = socket.socket()
    server.bind(('127.0.0.1', 0))
    socket.socket().connect_ex(server.getsockname())
    server.listen()
    with socket.create_connection(server.getsockname()) as client, server.accept()[0] as served:
        served.send(b'7')
        return client.recv(1)


def ask(kind, place):
    if kind in ('unix', 'abstract'):
        client = socket.socket(socket.AF_UNIX)
        client.connect(place if kind == 'unix' else '\0' + place)
        return client.recv(1)
    host, port = place.rsplit(':', 1)
    if kind == 'tcp':
        return socket.create_connection((host, int(port))).recv(1)
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.connect((host, int(port)))
    client.send(b'?')
    return client.recv(1)


for step in sys.argv[1:]:
    try:
        rate = own() if step == 'own' else ask(*step.split(':', 1))
    except OSError:
        rate = b'1'
print(rate.decode())
