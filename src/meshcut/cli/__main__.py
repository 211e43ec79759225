from meshcut.cli import main

main()
