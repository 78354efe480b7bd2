console.log("7");
